# watch warned that only the last of two parameters counts

**Found by** a tester of the clients (a model).

**Cause and fix.** kong does not call a type with its own decoder a list, so `--param` was taken for a flag of one value. The check now asks the field's kind. Both values had always counted.

**Test.** `TestASecondParameterGetsNoWarning`.
