#include "go_asm.h"
#include "textflag.h"

// func fetch(spans *Span, count int)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVD spans+0(FP), R0
	MOVD count+8(FP), R1

span:
	CBZ    R1, done
	SUB    $1, R1
	MOVD.P 8(R0), R2
	AND    $const_countMask, R2, R3

line:
	CBZ  R3, span
	PRFM (R2), PLDL1KEEP
	ADD  $const_lineBytes, R2
	SUB  $1, R3
	B    line

done:
	RET
