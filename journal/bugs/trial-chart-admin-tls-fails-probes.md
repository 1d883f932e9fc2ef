# With TLS on the admin port, the chart's probes failed

**Found by** a tester who tried the product as a new user (a model).

**How it showed.** With `FANLIGHT_ADMIN_TLS` in `env`, the probes spoke plain HTTP and got 400, so no pod would become ready.

**Fix.** The probes take their scheme from that variable. The tester proposed the clients' port, whose scheme the chart always knows. That was built and taken back: in a storm, handshakes queue there, and a failed probe for liveness would kill a node that is only busy.
So the variable belongs in `env`, as the values say. In the Secret it still fails the probes, loudly.

**Test.** `TestTheChartTakesValuesAsTheyAreMeantOrRefusesThem`.
