#!/bin/bash
# build.sh OUT: a traced build of the checkout in the current folder
d=$(dirname $(realpath $0)); python3 $d/overlay.py $1.overlay && go build -overlay $1.overlay/overlay.json -ldflags=-checklinkname=0 -o $1 ./cmd/fanlight && go build -o $1.tail $d/tail/main.go
