#include "go_asm.h"
#include "textflag.h"

// func fetch(spans *Span, count int)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVQ spans+0(FP), SI
	MOVQ count+8(FP), DI

span:
	DECQ DI
	JLT  done
	MOVQ (SI), AX
	ADDQ $8, SI
	MOVQ AX, CX
	ANDQ $const_countMask, CX
	JEQ  span

line:
	PREFETCHT0 (AX)
	ADDQ       $const_lineBytes, AX
	DECQ       CX
	JNE        line
	JMP        span

done:
	RET
