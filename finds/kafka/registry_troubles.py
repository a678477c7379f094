#!/usr/bin/env python3
"""A registry that is down makes partitions wait and loses no record, and a list of addresses works.

  stall    The first of two addresses stops in the middle of an answer. The second is well.
  behind   One answer comes from a replica that is behind: "no such schema" to the second
           question about a
           Protobuf schema. Records that come 10 s later must count.
  deleted  A reference was soft-deleted. Confluent's clients still read its records.
  context  The topic's schemas are in a context, and the default context has another with that ID.
  tls      The registry's CA and password are in --config, under Confluent's names.
With `control`, the registry has no such trouble.
"""

import json
import ssl
import subprocess
import time

from lab import (
    CASE,
    CONTROL,
    PORT,
    Registry,
    avro,
    avro_record,
    ending,
    eventually,
    framed,
    main,
    proto,
    proto_file,
    short,
)

RULES = """
event pay(payer: key, amount: int)
rule small per payer { state start { on pay if amount > 100 fail "too much" } }
"""
PAY = avro_record("Pay", event="string", payer="string", payee="string", amount="long")


def test(lab):
    kafka = lab.up(RULES, {"pay": 1})
    record, options, case = framed(1, avro("pay", "ann", "bob", 500)), [], CASE or "stall"
    registry = Registry({1: PAY})
    url = registry.url
    if case == "stall":

        def half(request):
            request.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 300\r\n\r\n{"schema":')
            return time.sleep(200) or True

        url = (
            Registry({1: PAY}, lambda request: not CONTROL and half(request), PORT + 31).url
            + ","
            + url
        )
    elif case == "behind":
        registry.schemas[1] = proto_file(
            {"Pay": dict(event="string", payer="string", amount="int32")}
        )
        registry.hook = lambda _: (
            not CONTROL and len(registry.asked) == 2 and (404, {"error_code": 40403})
        )
        record = framed(1, b"\0" + proto((1, "pay"), (2, "ann"), (3, 500)))
    elif case == "deleted":
        registry.schemas[1] = {
            "schema": '["Pay"]',
            "references": [{"name": "Pay", "subject": "pay", "version": 1}],
        }
        registry.hook = lambda request: (
            request.path.startswith("/subjects/")
            and (
                (200, {"schema": json.dumps(PAY)})
                if CONTROL or "deleted=true" in request.path
                else (404, {"error_code": 40401})
            )
        )
        record = framed(1, avro(0, "pay", "ann", "bob", 500))
    elif case == "context" and not CONTROL:
        registry.schemas[1] = avro_record(
            "Other", event="string", payee="string", payer="string", amount="long"
        )
        registry.hook = lambda request: (
            "subject=pay-value" in request.path and (200, {"schema": json.dumps(PAY)})
        )
    elif case == "tls" and not CONTROL:
        key, certificate = f"{lab.folder}/key.pem", f"{lab.folder}/ca.pem"
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-subj",
                "/CN=registry",
                "-addext",
                "subjectAltName=IP:127.0.0.1",
                "-keyout",
                key,
                "-out",
                certificate,
            ],
            check=True,
            capture_output=True,
        )
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate, key)
        url = Registry({1: PAY}, port=PORT + 31, tls=tls).url
        options = [
            "--config",
            lab.file(
                "client.properties",
                f"schema.registry.ssl.truststore.type=PEM\nschema.registry.ssl.truststore.location={certificate}\n",  # noqa: E501
            ),
        ]
    relay = lab.command("kafka", "pay", "--max-delay=1s", "--schema-registry", url, *options)
    if case == "behind":
        kafka.send("pay", framed(1, b"\0" + proto((1, "pay"), (2, "first"), (3, 1))))
        time.sleep(10)
    kafka.send("pay", record)
    judged = lambda: {v["binding"]["payer"] for v in lab.verdicts() if v["binding"]}  # noqa: E731
    eventually(lambda: judged() or relay.poll() is not None, 25)
    refused = case == "tls" and relay.poll() == 2
    return (
        judged() == {"ann"} or refused,
        f"wanted a failure of 'ann', got {sorted(map(short, lab.verdicts()))}; {ending(relay)}",
    )


main(test)
