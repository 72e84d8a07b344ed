apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidewater
spec:
  # Scaling this changes no membership: see docs/deploying.md.
  replicas: 5
  serviceName: members
  # A cluster is founded only by all of its members, and no member is ready without a majority.
  podManagementPolicy: Parallel
  # A rolling update of Parallel pods would delete one however many are down. Run rollout.sh instead.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidewater}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tidewater}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tidewater}
      containers:
        - name: tidewater
          image: tidewater
          args:
            - serve
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/tidewater/data
            - --listen-client-urls=https://[::]:2379
            - --listen-peer-urls=https://[::]:2380
            - --listen-metrics-urls=http://[::]:2381
            - --advertise-client-urls=https://$(POD_NAME).members.tidewater.svc:2379
            - --initial-advertise-peer-urls=https://$(POD_NAME).members.tidewater.svc:2380
            - "--initial-cluster=\
              tidewater-0=https://tidewater-0.members.tidewater.svc:2380,\
              tidewater-1=https://tidewater-1.members.tidewater.svc:2380,\
              tidewater-2=https://tidewater-2.members.tidewater.svc:2380,\
              tidewater-3=https://tidewater-3.members.tidewater.svc:2380,\
              tidewater-4=https://tidewater-4.members.tidewater.svc:2380"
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
            # It exists only while the cluster is being founded: see docs/deploying.md.
            - configMapRef: {name: tidewater-first-start, optional: true}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: metrics, containerPort: 2381}
          # It passes while the node loads or catches up, so no startup probe is needed.
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          # The quota follows the memory limit. A limit on CPU would pause consensus with the rest.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: tls, mountPath: /etc/tidewater, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: tidewater-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidewater
spec:
  # A drain leaves room for one failure.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tidewater}
