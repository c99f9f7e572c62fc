apiVersion: v2
name: clippool
description: A replicated service that runs agent evaluations and reduces their scores
type: application
version: 0.17.0-dev.0
appVersion: 0.17.0.dev0
kubeVersion: ">=1.31.0-0" # for pods that are numbered from 1, as the nodes are
