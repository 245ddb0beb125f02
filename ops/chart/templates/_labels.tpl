{{- define "stagecast.labels" -}}
app.kubernetes.io/name: stagecast-voice
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
