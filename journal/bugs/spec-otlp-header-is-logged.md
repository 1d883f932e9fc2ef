# A malformed OTLP header was logged with its credential

**Found by** a tester who read the code against the specifications (a model).

**How it showed.** With `OTEL_EXPORTER_OTLP_HEADERS='Authorization: Bearer …'`, the whole value was in the node's log. A last comma in `OTEL_RESOURCE_ATTRIBUTES` kept the node from starting.

**Cause.** OpenTelemetry's own logger quotes what it cannot parse, and a partial resource was taken for a failure.

**Fix.** Its complaints are logged without their values, and a partial resource is a warning. There is no cost.

**Test.** `TestMalformedVariablesOfOpenTelemetryStopNoNodeAndShowNoCredential`.
