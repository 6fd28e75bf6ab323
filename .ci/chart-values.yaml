# Turns on the parts of the chart that its defaults leave out.
image: {tag: trial, pullSecrets: [{name: registry}]}
credentialsSecret: keys
storage: {className: local}
noteHostPath: ""
onePodPerHost: false
service: {type: LoadBalancer, annotations: {internal: "true"}}
metricsKeySecret: metrics
extraArgs: [--rebuild-after=300]
javaOptions: -Xlog:gc
extraEnv: [{name: AWS_REGION, value: eu-west-1}]
serviceAccountName: idgraph
priorityClassName: databases
podAnnotations: {team: identity}
nodeSelector: {pool: memory}
tolerations: [{key: dedicated, operator: Exists}]
