#include "textflag.h"

// func packAVX512(packed, lanes []uint32, mask []uint64) int
TEXT ·packAVX512(SB), NOSPLIT, $0-80
	MOVQ packed_base+0(FP), DI
	MOVQ lanes_base+24(FP), SI
	MOVQ lanes_len+32(FP), CX
	MOVQ mask_base+48(FP), BX
	XORL DX, DX

sixteen:
	MOVWLZX       (BX), AX
	KMOVW         AX, K1
	VMOVDQU32     (SI), Z0
	VPCOMPRESSD   Z0, K1, Z0
	VMOVDQU32     Z0, (DI)(DX*4)
	POPCNTL       AX, AX
	ADDQ          AX, DX
	ADDQ          $2, BX
	ADDQ          $64, SI
	SUBQ          $16, CX
	JNZ           sixteen
	MOVQ          DX, ret+72(FP)
	VZEROUPPER
	RET

// func packAVX2(packed, lanes []uint32, mask []uint64) int
TEXT ·packAVX2(SB), NOSPLIT, $0-80
	MOVQ packed_base+0(FP), DI
	MOVQ lanes_base+24(FP), SI
	MOVQ lanes_len+32(FP), CX
	MOVQ mask_base+48(FP), BX
	LEAQ ·setBitPositions(SB), R8
	XORL DX, DX

eight:
	MOVBLZX   (BX), AX
	VPMOVZXBD (R8)(AX*8), Y1
	VPERMD    (SI), Y1, Y0
	VMOVDQU   Y0, (DI)(DX*4)
	POPCNTL   AX, AX
	ADDQ      AX, DX
	INCQ      BX
	ADDQ      $32, SI
	SUBQ      $8, CX
	JNZ       eight
	MOVQ      DX, ret+72(FP)
	VZEROUPPER
	RET
