apiVersion: v2
name: twinlog-witness
description: Twinlog's witness, for a third site
version: 0.5.1
appVersion: 0.5.1
