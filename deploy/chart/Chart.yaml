apiVersion: v2
name: idgraph
description: A distributed identity graph
version: 0.6.0
appVersion: 0.6.0
