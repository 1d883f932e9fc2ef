#!/bin/bash
# all.sh: each call makes the next of six runs, beside the database and then at a distance.
n=$(cat /var/tmp/bare/count 2>/dev/null || echo 0)
internal/lab/bare/trial.sh 20 "base physical trip=0 unhurried" "base bin=true pub=narrow pub=nothing" "base pub=jobs pub=others pub=half" "base mem=64kB mem=2MB" "base unix stream=off" "base physical pub=half pub=jobs"
us=(1000 3000 10000 1000 3000 10000); cc=(bbr bbr bbr reno reno reno); t=trip=${us[n]}us; echo ${cc[n]}
CC=${cc[n]} internal/lab/bare/far.sh 20 "${us[n]} trip=0 $t $t,i=7 $t,unhurried physical" 2>&1 | tail -c 1100
#
#
