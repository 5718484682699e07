# A control group and two data groups, of three nodes each. See docs/kubernetes.md.
# A pod's ordinal is its node ID, so each StatefulSet starts at another ordinal.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: bulkmover
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: bulkmover}
  ports:
    - {name: grpc, port: 7001}
    - {name: https, port: 8001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: group-0
  namespace: bulkmover
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: bulkmover, group: "0"}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: group-0
  namespace: bulkmover
spec:
  serviceName: nodes
  replicas: 3
  ordinals: {start: 1}
  # A group forms only once all of its nodes run. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels {app.kubernetes.io/name: bulkmover, group: "0"}
  template:
    metadata:
      labels: *labels
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: {matchLabels: *labels}
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A node hands its leadership over, stores its shutdown token and exits within about 15 s.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        # The default policy would change the mode of every data file at each start.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: bulkmover
          args:
            - node
            - --cluster-id=bulkmover
            - --id=$(NODE_ID)
            - --group=0
            - --zone=$(ZONE)
            - --peers=1=group-0-1.nodes.bulkmover.svc:7001,2=group-0-2.nodes.bulkmover.svc:7001,3=group-0-3.nodes.bulkmover.svc:7001
            - --control=group-0-1.nodes.bulkmover.svc:7001,group-0-2.nodes.bulkmover.svc:7001,group-0-3.nodes.bulkmover.svc:7001
            - --listen=:7001
            - --http-listen=:8001
            # The node gives this directory mode 0700, so it must not be the volume's root.
            - --data-directory=/data/node
          env:
            - {name: NODE_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: BULKMOVER_CERTS, value: /certs}
            - {name: RUNTIME_DIRECTORY, value: /run/bulkmover}
            # The ConfigMap exists only during the cluster's first start.
            - {name: BULKMOVER_NEW_CLUSTER, valueFrom: {configMapKeyRef: {name: new-cluster, key: permit, optional: true}}}
          ports:
            - {name: grpc, containerPort: 7001}
            - {name: https, containerPort: 8001}
          # /healthz answers once the log and the stores are open, also while the node waits for its group.
          startupProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 2}
          # The node sizes its caches by the memory limit. A CPU limit would delay requests.
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: sync-marker, mountPath: /run/bulkmover}
      volumes:
        - {name: certs, secret: {secretName: node-certs, defaultMode: 0440}}
        # The sync marker must be on tmpfs, and outlast the restarts of the container.
        - {name: sync-marker, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: group-1
  namespace: bulkmover
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: bulkmover, group: "1"}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: group-1
  namespace: bulkmover
spec:
  serviceName: nodes
  replicas: 3
  ordinals: {start: 4}
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels {app.kubernetes.io/name: bulkmover, group: "1"}
  template:
    metadata:
      labels: *labels
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: {matchLabels: *labels}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: bulkmover
          args:
            - node
            - --cluster-id=bulkmover
            - --id=$(NODE_ID)
            - --group=1
            - --zone=$(ZONE)
            - --peers=4=group-1-4.nodes.bulkmover.svc:7001,5=group-1-5.nodes.bulkmover.svc:7001,6=group-1-6.nodes.bulkmover.svc:7001
            - --control=group-0-1.nodes.bulkmover.svc:7001,group-0-2.nodes.bulkmover.svc:7001,group-0-3.nodes.bulkmover.svc:7001
            - --listen=:7001
            - --http-listen=:8001
            - --data-directory=/data/node
          env:
            - {name: NODE_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: BULKMOVER_CERTS, value: /certs}
            - {name: RUNTIME_DIRECTORY, value: /run/bulkmover}
          ports:
            - {name: grpc, containerPort: 7001}
            - {name: https, containerPort: 8001}
          startupProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 2}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: sync-marker, mountPath: /run/bulkmover}
      volumes:
        - {name: certs, secret: {secretName: node-certs, defaultMode: 0440}}
        - {name: sync-marker, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: group-2
  namespace: bulkmover
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: bulkmover, group: "2"}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: group-2
  namespace: bulkmover
spec:
  serviceName: nodes
  replicas: 3
  ordinals: {start: 7}
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels {app.kubernetes.io/name: bulkmover, group: "2"}
  template:
    metadata:
      labels: *labels
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: {matchLabels: *labels}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: bulkmover
          args:
            - node
            - --cluster-id=bulkmover
            - --id=$(NODE_ID)
            - --group=2
            - --zone=$(ZONE)
            - --peers=7=group-2-7.nodes.bulkmover.svc:7001,8=group-2-8.nodes.bulkmover.svc:7001,9=group-2-9.nodes.bulkmover.svc:7001
            - --control=group-0-1.nodes.bulkmover.svc:7001,group-0-2.nodes.bulkmover.svc:7001,group-0-3.nodes.bulkmover.svc:7001
            - --listen=:7001
            - --http-listen=:8001
            - --data-directory=/data/node
          env:
            - {name: NODE_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: BULKMOVER_CERTS, value: /certs}
            - {name: RUNTIME_DIRECTORY, value: /run/bulkmover}
          ports:
            - {name: grpc, containerPort: 7001}
            - {name: https, containerPort: 8001}
          startupProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: https, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 2}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: sync-marker, mountPath: /run/bulkmover}
      volumes:
        - {name: certs, secret: {secretName: node-certs, defaultMode: 0440}}
        - {name: sync-marker, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
