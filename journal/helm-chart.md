# A Helm chart in place of the manifest

Topic: The cluster

The manifest of 0.3.0 had no TLS, zones, setup job or network policy, and its test checked only the names of settings. Its alert on memory was at 12.8 GiB for a pod of 8, and no alert fired when all pods left discovery.

- **Zones.** A node needs its zone as a setting, and most Kubernetes releases do not tell a pod. An init container could ask the API server, with a right to read nodes. One StatefulSet for each zone needs no right, so that was chosen.
  Its price is that the sets would all restart together, which with one node in each is an outage. So with several zones the pods are deleted by hand.
- **The setup's job** drops its standard output, since that is the nodes' URL with its password.
- **The test** gives the rendered chart to a real API server with strict fields and the restricted policy for pods, and must see a misspelt field and a lax pod refused. It runs no pod.
- **Grafana** has no package in Debian or conda-forge. So `promtool` runs each panel's query on the series of a real node, and wants an answer.
- **The alert on memory** divides by a new metric, the limit that the node found for itself, so no number needs to be kept in step.
