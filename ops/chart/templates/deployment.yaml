{{- $port := int .Values.port }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-voice
  labels: {{- include "stagecast.labels" . | nindent 4 }}
spec:
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ int .Values.replicas }}
  {{- else }}
  {{- with lookup "apps/v1" "Deployment" .Release.Namespace (printf "%s-voice" .Release.Name) }}
  # The running count, since Kubernetes would take a missing one for 1.
  replicas: {{ int .spec.replicas }}
  {{- end }}
  {{- end }}
  selector:
    matchLabels: {{- include "stagecast.labels" . | nindent 6 }}
  # A server owns its machine's ports, so the old one goes before the new one comes.
  strategy:
    rollingUpdate: { maxSurge: 0, maxUnavailable: 10% }
  minReadySeconds: 10
  template:
    metadata:
      labels: {{- include "stagecast.labels" . | nindent 8 }}
      {{- if .Values.metrics }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: {{ add $port 1 | quote }}
      {{- end }}
    spec:
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      # A server that gets SIGTERM takes at most 25 s.
      terminationGracePeriodSeconds: 30
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            # Of any cell, so that no machine's failure touches two.
            - topologyKey: kubernetes.io/hostname
              namespaceSelector: {}
              labelSelector:
                matchLabels: { app.kubernetes.io/name: stagecast-voice }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "stagecast.labels" . | nindent 14 }}
      containers:
        - name: voice
          image: {{ .Values.image | quote }}
          command:
            - bash
            - -euc
            - |
              ADDRESS=$(
              {{- .Values.addressCommand | nindent 16 }}
              )
              [[ $ADDRESS != *:* ]] || ADDRESS="[$ADDRESS]"
              [[ $HOST_IP != *:* ]] || HOST_IP="[$HOST_IP]"
              exec stagecast node "$@" --address "$ADDRESS:{{ $port }}" --bind "$HOST_IP"
              {{- if .Values.privateNetwork }} --private-address "$HOST_IP"{{ end }}
              {{- if .Values.metrics }} --metrics-address "$HOST_IP:{{ add $port 1 }}"{{ end }}
              {{- with .Values.publicUrl }} --public-url "{{ . }}"{{ end }}
            - voice
          args:
            - {{ printf "--join=%s" (join "," .Values.registry) | quote }}
            - --token-file=/etc/stagecast/join/token
            - --cell={{ .Values.cell }}
            - --seats={{ int .Values.seats | default (min 50000 (mul 4000 .Values.cores)) }}
            {{- if .Values.packetsPerSecond }}
            - --packets-per-second={{ int .Values.packetsPerSecond }}
            {{- end }}
            {{- if .Values.tlsSecret }}
            - --tls-cert=/etc/stagecast/tls/tls.crt
            - --tls-key=/etc/stagecast/tls/tls.key
            {{- end }}
          env:
            - { name: HOST_IP, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
          ports:
            - { name: listeners, protocol: UDP, containerPort: {{ $port }} }
            - { name: web, protocol: TCP, containerPort: {{ $port }} }
            - { name: health, protocol: TCP, containerPort: {{ add $port 1 }} }
            - { name: webrtc, protocol: UDP, containerPort: {{ add $port 5 }} }
          startupProbe:
            httpGet: { path: /livez, port: health }
            periodSeconds: 1
            failureThreshold: 90
          livenessProbe:
            httpGet: { path: /livez, port: health }
            periodSeconds: 5
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /readyz, port: health }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: {{ int .Values.cores }}, memory: {{ .Values.memory }} }
            limits: { memory: {{ .Values.memory }} }
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: tmp, mountPath: /tmp }
            - { name: join, mountPath: /etc/stagecast/join, readOnly: true }
            {{- if .Values.tlsSecret }}
            - { name: tls, mountPath: /etc/stagecast/tls, readOnly: true }
            {{- end }}
      volumes:
        - { name: tmp, emptyDir: {} }
        - { name: join, secret: { secretName: {{ .Values.joinTokenSecret | quote }} } }
        {{- with .Values.tlsSecret }}
        - { name: tls, secret: { secretName: {{ . | quote }} } }
        {{- end }}
