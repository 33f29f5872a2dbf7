#include "go_asm.h"
#include "textflag.h"

// START_KEEPING leaves in X1 how far the flag is from a lane's top bit.
#define START_KEEPING \
	MOVQ  kept_base+0(FP), DI; \
	MOVQ  lanes_base+24(FP), SI; \
	MOVQ  lanes_len+32(FP), CX; \
	LEAQ  (SI)(CX*4), CX; \
	MOVQ  flags_base+48(FP), BX; \
	SUBQ  SI, BX; \
	MOVQ  $31, AX; \
	SUBQ  bit+72(FP), AX; \
	VMOVQ AX, X1; \
	MOVQ  ahead_base+80(FP), R11; \
	MOVQ  ahead_len+88(FP), R12; \
	XORL  DX, DX

// EACH_SIXTEEN applies a macro to the lanes from SI to CX, while it fetches the R12 planes listed at R11.
#define EACH_SIXTEEN(F) \
plane: \
	LEAQ (4*const_fetchRows)(SI), R9; \
	MOVQ SI, R13; \
	DECQ R12; \
	JMI  lines; \
	MOVQ (R11), R13; \
	ADDQ $8, R11; \
lines: \
	PREFETCHT0 (R13); \
	PREFETCHT0 64(R13); \
	F; \
	ADDQ $64, SI; \
	ADDQ $128, R13; \
	CMPQ SI, R9; \
	JNE  lines; \
	CMPQ SI, CX; \
	JNE  plane; \
	MOVQ DX, ret+104(FP); \
	VZEROUPPER; \
	RET

#define KEEP_SIXTEEN \
	VMOVDQU32   (SI)(BX*1), Z2; \
	VMOVDQU32   (SI), Z0; \
	VPSLLD      X1, Z2, Z2; \
	VPMOVD2M    Z2, K1; \
	VPCOMPRESSD Z0, K1, Z0; \
	VMOVDQU32   Z0, (DI)(DX*4); \
	KMOVW       K1, AX; \
	POPCNTL     AX, AX; \
	ADDQ        AX, DX

// func keepAVX512(kept, lanes, flags []uint32, bit uint, ahead []*vector) int
TEXT ·keepAVX512(SB), NOSPLIT, $0-112
	START_KEEPING
	EACH_SIXTEEN(KEEP_SIXTEEN)

#define KEEP_EIGHT(at) \
	VMOVDQU   at(SI)(BX*1), Y2; \
	VPSLLD    X1, Y2, Y2; \
	VMOVMSKPS Y2, AX; \
	VPMOVZXBD (R8)(AX*8), Y2; \
	VPERMD    at(SI), Y2, Y0; \
	VMOVDQU   Y0, (DI)(DX*4); \
	POPCNTL   AX, AX; \
	ADDQ      AX, DX

#define KEEP_TWO_EIGHTS KEEP_EIGHT(0); KEEP_EIGHT(32)

// func keepAVX2(kept, lanes, flags []uint32, bit uint, ahead []*vector) int
TEXT ·keepAVX2(SB), NOSPLIT, $0-112
	START_KEEPING
	LEAQ ·setBitPositions(SB), R8
	EACH_SIXTEEN(KEEP_TWO_EIGHTS)
