apiVersion: v2
name: stagecast-cell
description: The joined voice servers of one Stagecast cell. Install one release for each cell.
type: application
version: 0.6.0
kubeVersion: ">=1.27.0-0"
