apiVersion: v2
name: idgraph
description: A distributed identity graph
version: 0.6.1
appVersion: 0.6.1
