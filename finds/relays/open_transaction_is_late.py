#!/usr/bin/env python3
""" "With --max-delay D, a record that arrives within D is never late, also in an open
transaction." A partition does not stand still while a producer is writing a large transaction.

With `--max-delay 55s`, Kafka's own producer writes ten records a second in one transaction of
50 s, within its default limit of 60 s. With `control` the transaction takes 20 s.
"""

import time

from lab import CONTROL, kind, main, need

RULES = """
event tick(k: key)
rule total per k { var n: int = 0 state start { on tick set n = n + 1 } }
"""
PRODUCER = r"""
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;
void main(String[] args) throws Exception {
  Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "transactional.id", "job");
  try (var out = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
    out.initTransactions();
    out.beginTransaction();
    for (int i = 0; i < Integer.parseInt(args[1]); i++) {
      out.send(new ProducerRecord<>("shop", "{\"event\":\"tick\",\"k\":\"k\"}"));
      Thread.sleep(100);
    }
    out.commitTransaction();
  }
}
"""


def test(lab):
    lab.up(RULES, {"shop": 1})
    lab.command("kafka", "shop", "--max-delay=55s")
    time.sleep(58)
    sent = 200 if CONTROL else 500
    job = lab.start([*lab.java, lab.file("Job.java", PRODUCER), lab.brokers, str(sent)], "job.log")
    need(job.wait() == 0, job.output())
    time.sleep(8)
    seen = {f"{kind(v)} {v.get('cause')}" for v in lab.verdicts()}
    print(lab.run("sources"))
    return not seen and not lab.refused(), (
        f"of {sent} records, {lab.refused()} were refused as late; verdicts: {sorted(seen)}"
    )


main(test)
