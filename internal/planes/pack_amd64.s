#include "go_asm.h"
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

// R8 has the bits of the word that is being filled, and DX counts all bits so far.
//
// func packBitsBMI2(packed, rows, mask *vector)
TEXT ·packBitsBMI2(SB), NOSPLIT, $0-24
	MOVQ packed+0(FP), DI
	MOVQ rows+8(FP), SI
	MOVQ mask+16(FP), BX
	XORL DX, DX
	XORL R8, R8
	XORL R9, R9
	XORL R12, R12 // the word that is being filled

word:
	MOVQ    (BX)(R9*8), R10
	MOVQ    (SI)(R9*8), AX
	PEXTQ   R10, AX, AX
	SHLXQ   DX, AX, R11
	ORQ     R11, R8
	MOVQ    R8, (DI)(R12*8)
	MOVQ    DX, CX
	NOTQ    CX
	SHRQ    $1, AX
	SHRXQ   CX, AX, AX      // the bits that did not fit
	POPCNTQ R10, R10
	ADDQ    R10, DX
	MOVQ    DX, CX
	SHRQ    $6, CX
	CMPQ    CX, R12
	CMOVQNE AX, R8
	MOVQ    CX, R12
	INCQ    R9
	CMPQ    R9, $const_tileWords
	JLT     word
	CMPQ    R12, $const_tileWords
	JEQ     done
	MOVQ    R8, (DI)(R12*8)

done:
	RET
