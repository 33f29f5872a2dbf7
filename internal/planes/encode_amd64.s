#include "textflag.h"

// byteOrder brings together the same byte of four lanes, and rowOrder undoes what unpacking does to those fours.
DATA byteOrder<>+0(SB)/8, $0x0d0905010c080400
DATA byteOrder<>+8(SB)/8, $0x0f0b07030e0a0602
GLOBL byteOrder<>(SB), RODATA|NOPTR, $16

DATA rowOrder<>+0(SB)/8, $0x0703060205010400
GLOBL rowOrder<>(SB), RODATA|NOPTR, $8

#define FOURS(at, Y) \
	VMOVDQU at(SI), Y; \
	VPSHUFB Y14, Y, Y

// SPLIT_BYTES makes B0 to B3 the four bytes of 32 rows.
#define SPLIT_BYTES(at, B0, B1, B2, B3) \
	FOURS(at, B0); FOURS((at+32), B1); FOURS((at+64), B2); FOURS((at+96), B3); \
	VPUNPCKLDQ  B1, B0, Y8; \
	VPUNPCKHDQ  B1, B0, Y9; \
	VPUNPCKLDQ  B3, B2, Y10; \
	VPUNPCKHDQ  B3, B2, Y11; \
	VPUNPCKLQDQ Y10, Y8, B0; \
	VPUNPCKHQDQ Y10, Y8, B1; \
	VPUNPCKLQDQ Y11, Y9, B2; \
	VPUNPCKHQDQ Y11, Y9, B3; \
	VPERMD      B0, Y15, B0; \
	VPERMD      B1, Y15, B1; \
	VPERMD      B2, Y15, B2; \
	VPERMD      B3, Y15, B3

// TOP_BIT writes the top bits of 64 bytes to the plane at DX, and moves on to the next lower bit.
#define TOP_BIT(LOW, HIGH) \
	VPMOVMSKB LOW, AX; \
	VPMOVMSKB HIGH, R8; \
	VPADDB    LOW, LOW, LOW; \
	VPADDB    HIGH, HIGH, HIGH; \
	SHLQ      $32, R8; \
	ORQ       R8, AX; \
	MOVQ      AX, (DX); \
	SUBQ      BX, DX

#define EIGHT_BITS(L, H) \
	TOP_BIT(L, H); TOP_BIT(L, H); TOP_BIT(L, H); TOP_BIT(L, H); \
	TOP_BIT(L, H); TOP_BIT(L, H); TOP_BIT(L, H); TOP_BIT(L, H)

// func encodeAVX2(planes []byte, stride int, lanes []uint32)
TEXT ·encodeAVX2(SB), NOSPLIT, $0-56
	MOVQ           stride+24(FP), BX
	IMUL3Q         $31, BX, DI
	ADDQ           planes_base+0(FP), DI
	MOVQ           lanes_base+32(FP), SI
	MOVQ           lanes_len+40(FP), CX
	VBROADCASTI128 byteOrder<>(SB), Y14
	VPMOVZXBD      rowOrder<>(SB), Y15

rows:
	SPLIT_BYTES(0, Y0, Y1, Y2, Y3)
	SPLIT_BYTES(128, Y4, Y5, Y6, Y7)
	MOVQ DI, DX
	EIGHT_BITS(Y3, Y7)
	EIGHT_BITS(Y2, Y6)
	EIGHT_BITS(Y1, Y5)
	EIGHT_BITS(Y0, Y4)
	ADDQ $8, DI
	ADDQ $256, SI
	SUBQ $64, CX
	JGT  rows
	VZEROUPPER
	RET
