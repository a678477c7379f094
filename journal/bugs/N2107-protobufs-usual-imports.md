# N2107: Protobuf's usual imports read as empty

State: open

**Found by** a tester, which is a model, at commit c0e276ff, with `finds/kafka/protobuf_known_imports.py`. This is its account. No fix has been merged.

- **Kind:** false or missing alert, or needless gaps. **Takes:** plain use. **Script:** `protobuf_known_imports.py`.
- `money`: a `google.type.Money` that is set reads as `{}`, so an optional field is silently absent, and the violation is false. `decimal`: Connect's `confluent.type.Decimal` is a gap. `day`: a `DayOfWeek` is a gap, and not its name.
  `any`: an `Any` that no rule reads makes each record a gap for all types. So do an unread `Timestamp` that is out of range, and a NaN in a `Value`.
- **Cause** (read). `ProtobufValues.WELL_KNOWN` lacks the files that Confluent's registry lists no reference for, and `build` allows unknown imports. `read` uses a printer that throws.
- **Fix.** Add `google/type/*` and `confluent/*`, read the decimal as a number, and refuse any other unknown type. Walk the message as for Avro, so that a field can spoil only itself.
