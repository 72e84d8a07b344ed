# Gives each member its name. Members must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: members
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidewater}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
    - {name: metrics, port: 2381}
---
# The members that are ready, for clients that take only one address.
apiVersion: v1
kind: Service
metadata:
  name: client
spec:
  selector: {app.kubernetes.io/name: tidewater}
  ports:
    - {name: client, port: 2379}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: tidewater
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: tidewater}
  ingress:
    - ports: [{port: client}, {port: metrics}]
    - ports: [{port: peer}]
      from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: tidewater}
        - podSelector:
            matchLabels: {app.kubernetes.io/name: tidewater-edge}
