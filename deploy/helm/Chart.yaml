apiVersion: v2
name: fanlight
description: Live, per-user SQL results from PostgreSQL's log
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.27.0-0"
