# An API server has accepted this manifest, but no pod of it has ever run. docs/operations/deployment.md has the steps.
apiVersion: v1
kind: Service
metadata: {name: node, namespace: epochkv}
spec:
  clusterIP: None
  # A process becomes ready only after the others have reached it.
  publishNotReadyAddresses: true
  selector: {app: epochkv-node}
  ports:
    - {name: native, port: 7400}
    - {name: native-udp, port: 7400, protocol: UDP}
    - {name: https, port: 7403}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: node, namespace: epochkv}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: epochkv-node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: node, namespace: epochkv}
spec:
  serviceName: node
  replicas: 3
  # A cold start needs Parallel, because no process becomes ready alone.
  podManagementPolicy: Parallel
  # A rolling update of Parallel pods would go on while another pod is down. ./restart replaces them safely.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 10
  selector:
    matchLabels: {app: epochkv-node}
  template:
    metadata:
      labels: {app: epochkv-node}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # This bounds the wait in preStop.
      terminationGracePeriodSeconds: 600
      securityContext: {runAsNonRoot: true, fsGroup: 7400}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: epochkv-node}
      # A pod waits rather than share a zone unevenly. Remove this in a cluster with fewer than three zones.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: epochkv-node}
      containers:
        - name: epochkv
          image: epochkv:0.5.0
          args:
            - node
            - --listen=:7400
            - --http-listen=:7403
            - --advertise=$(EPOCHKV_ID).node.epochkv.svc:7400
            - --controllers=controller-0.controller.epochkv.svc:7406,controller-1.controller.epochkv.svc:7406,controller-2.controller.epochkv.svc:7406
            - --marker-dir=/run/epochkv
            - --log-format=json
          env:
            - name: EPOCHKV_ID
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: EPOCHKV_MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # The feature gate PodTopologyLabelsAdmission copies this label from the machine. Without it, the zone is empty.
            - name: EPOCHKV_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # The rack keeps the copies apart until an upgrade from release 0.3.0 is complete.
            - name: EPOCHKV_RACK
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: EPOCHKV_TLS_DIR, value: /tls}
            # For safe-to-stop.
            - name: EPOCHKV_ENDPOINTS
              value: controller-0.controller.epochkv.svc:7406,controller-1.controller.epochkv.svc:7406,controller-2.controller.epochkv.svc:7406
          ports:
            - {name: native, containerPort: 7400}
            - {name: native-udp, containerPort: 7400, protocol: UDP}
            - {name: https, containerPort: 7403}
          lifecycle:
            # The disruption budget sees only each pod's own readiness, up to three probes late.
            preStop:
              exec:
                command: [sh, -c, 'epochkv safe-to-stop --wait "$EPOCHKV_ID"']
          readinessProbe:
            exec:
              command: [curl, -fsS, --cacert, /tls/ca.crt, --cert, /tls/tls.crt, --key, /tls/tls.key, "https://127.0.0.1:7403/readyz"]
            periodSeconds: 5
            timeoutSeconds: 3
          # There is no CPU limit, because throttling delays heartbeats.
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true}
          volumeMounts:
            - {name: data, mountPath: /var/lib/epochkv}
            - {name: marker, mountPath: /run/epochkv}
            - {name: tls, mountPath: /tls, readOnly: true}
      volumes:
        # The marker survives a restart of the container. A new pod starts as after a reboot.
        - {name: marker, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: tls, secret: {secretName: member-tls, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
