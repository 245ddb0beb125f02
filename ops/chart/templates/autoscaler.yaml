{{- if .Values.autoscaling.enabled }}
{{- if gt (int .Values.autoscaling.minReplicas) (int .Values.autoscaling.maxReplicas) }}
{{- fail "autoscaling.minReplicas is over autoscaling.maxReplicas, so raise that too" }}
{{- end }}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-voice
  labels: {{- include "stagecast.labels" . | nindent 4 }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-voice }
  minReplicas: {{ int .Values.autoscaling.minReplicas }}
  maxReplicas: {{ int .Values.autoscaling.maxReplicas }}
  metrics:
    # The metric is a number of servers, so each pod stands for 1 of it.
    - type: External
      external:
        metric:
          name: stagecast_cell_joined_servers_wanted
          selector:
            matchLabels: { cell: {{ .Values.cell | quote }} }
        target: { type: AverageValue, averageValue: "1" }
  behavior:
    # A busy server counts as full, and one that has just started is busy for some seconds.
    scaleUp:
      stabilizationWindowSeconds: 30
      policies: [{ type: Pods, value: {{ int .Values.autoscaling.maxReplicas }}, periodSeconds: 15 }]
    # An audience that leaves for a break comes back.
    scaleDown:
      stabilizationWindowSeconds: 900
      policies: [{ type: Percent, value: 25, periodSeconds: 60 }]
{{- end }}
