apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: edge
spec:
  # docs/capacity.md says how many a fleet needs.
  replicas: 0
  serviceName: edges
  podManagementPolicy: Parallel
  # In a rolling update, each edge's clients settle before the next one's move.
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater-edge}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidewater-edge}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidewater-edge}
      containers:
        - name: tidewater
          image: tidewater
          args:
            - serve
            - --name=$(POD_NAME)
            - --listen-client-urls=https://[::]:2379
            - --listen-metrics-urls=http://[::]:2381
            - --advertise-client-urls=https://$(POD_NAME).edges.tidewater.svc:2379
            - "--edge-of=\
              https://tidewater-0.members.tidewater.svc:2380,\
              https://tidewater-1.members.tidewater.svc:2380,\
              https://tidewater-2.members.tidewater.svc:2380,\
              https://tidewater-3.members.tidewater.svc:2380,\
              https://tidewater-4.members.tidewater.svc:2380"
            - --cert-file=/etc/tidewater/server.pem
            - --key-file=/etc/tidewater/server.key
            - --trusted-ca-file=/etc/tidewater/client-ca.pem
            - --client-cert-auth
            - --peer-cert-file=/etc/tidewater/peer.pem
            - --peer-key-file=/etc/tidewater/peer.key
            - --peer-trusted-ca-file=/etc/tidewater/peer-ca.pem
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          envFrom:
            - configMapRef: {name: tidewater}
          ports:
            - {name: client, containerPort: 2379}
            - {name: metrics, containerPort: 2381}
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          # What it keeps of the store follows the memory limit.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/tidewater, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: tidewater-tls, defaultMode: 0440}
---
# Gives each edge its name. A member admits an edge because this name leads to it, before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: edges
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidewater-edge}
  ports:
    - {name: client, port: 2379}
    - {name: metrics, port: 2381}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: edge
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater-edge}
