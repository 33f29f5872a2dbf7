#include "go_asm.h"
#include "textflag.h"
#include "fetch_amd64.h"

// Each function is defined by its portable twin in kernels.go.

// EACH_CHUNK applies a macro to the 16 chunks of a tile and to Z0 to Z15.
#define EACH_CHUNK(F) \
	F(0, Z0); F(64, Z1); F(128, Z2); F(192, Z3); \
	F(256, Z4); F(320, Z5); F(384, Z6); F(448, Z7); \
	F(512, Z8); F(576, Z9); F(640, Z10); F(704, Z11); \
	F(768, Z12); F(832, Z13); F(896, Z14); F(960, Z15)

#define FETCH(at, Z)       PREFETCHT0 at(DI)
#define LOAD(at, Z)        VMOVDQU64 at(DI), Z
#define STORE(at, Z)       VMOVDQU64 Z, at(DI)
#define XOR(at, Z)         VPXORQ at(DI), Z, Z
#define AND(at, Z)         VPANDQ at(DI), Z, Z
#define NOT_OPERAND(at, Z) VPTERNLOGQ $0x50, at(DI), Z, Z
#define NOT_HELD(at, Z)    VPANDNQ at(DI), Z, Z
#define NOT_EITHER(at, Z)  VPTERNLOGQ $0x05, at(DI), Z, Z

#define CHOOSE(table, at, Z) \
	VMOVDQU64  at(BX), Z16; \
	VPTERNLOGQ $table, at(DI), Z16, Z

#define HELD_OR_OPERAND(at, Z)     CHOOSE(0xe2, at, Z)
#define HELD_OR_NOT_OPERAND(at, Z) CHOOSE(0xd1, at, Z)
#define OPERAND_OR_HELD(at, Z)     CHOOSE(0xb8, at, Z)
#define OPERAND_OR_NOT_HELD(at, Z) CHOOSE(0x8b, at, Z)

// func executeAVX512(code []instruction, operands, ahead []*vector)
//
// The held vector never leaves Z0 to Z15.
TEXT ·executeAVX512(SB), NOSPLIT, $0-72
	MOVQ code_base+0(FP), SI
	MOVQ code_len+8(FP), CX
	MOVQ operands_base+24(FP), DX
	START_FETCHING(2)

next:
	DECQ CX
	JMI  done
	FETCH_IF_DUE(512, run)
	FETCH(0, Z0); FETCH(64, Z0); FETCH(128, Z0); FETCH(192, Z0)
	FETCH(256, Z0); FETCH(320, Z0); FETCH(384, Z0); FETCH(448, Z0)

run:
	MOVL (SI), AX
	ADDQ $4, SI
	MOVL AX, BX
	SHRL $const_opcodeBits, BX
	MOVQ (DX)(BX*8), DI
	ANDL $((1<<const_opcodeBits)-1), AX
	CMPL AX, $const_opLoad
	JEQ  load
	JHI  storeOrXor
	CMPL AX, $const_negateHeld
	JEQ  notHeld
	JHI  notEither
	CMPL AX, $const_negateOperand
	JEQ  notOperand
	EACH_CHUNK(AND)
	JMP  next

notOperand:
	EACH_CHUNK(NOT_OPERAND)
	JMP next

notHeld:
	EACH_CHUNK(NOT_HELD)
	JMP next

notEither:
	EACH_CHUNK(NOT_EITHER)
	JMP next

load:
	EACH_CHUNK(LOAD)
	JMP next

storeOrXor:
	CMPL AX, $const_opXor
	JEQ  xor
	JHI  choose
	EACH_CHUNK(STORE)
	JMP  next

xor:
	EACH_CHUNK(XOR)
	JMP next

choose:
	ADDQ R11, R12 // it is two instructions
	DECQ CX
	MOVL (SI), AX
	ADDQ $4, SI
	MOVL AX, BX
	SHRL $const_opcodeBits, BX
	MOVQ (DX)(BX*8), BX
	ANDL $((1<<const_opcodeBits)-1), AX
	CMPL AX, $const_holdIfClear
	JEQ  operandOrHeld
	JHI  operandOrNotHeld
	CMPL AX, $const_negateIfClear
	JEQ  heldOrNotOperand
	EACH_CHUNK(HELD_OR_OPERAND)
	JMP  next

heldOrNotOperand:
	EACH_CHUNK(HELD_OR_NOT_OPERAND)
	JMP next

operandOrHeld:
	EACH_CHUNK(OPERAND_OR_HELD)
	JMP next

operandOrNotHeld:
	EACH_CHUNK(OPERAND_OR_NOT_HELD)
	JMP next

done:
	VZEROUPPER
	RET

#define OPERAND(at, R) \
	MOVL at(SI), R; \
	MOVQ (DX)(R*8), R

// COUNT_ROW counts the pairs of one a with the four b in Z16 to Z19.
#define COUNT_ROW(A, S0, S1, S2, S3) \
	VMOVDQU64 (A)(CX*1), Z20; \
	VPANDQ    Z16, Z20, Z21; \
	VPANDQ    Z17, Z20, Z22; \
	VPANDQ    Z18, Z20, Z23; \
	VPANDQ    Z19, Z20, Z24; \
	VPOPCNTQ  Z21, Z21; \
	VPOPCNTQ  Z22, Z22; \
	VPOPCNTQ  Z23, Z23; \
	VPOPCNTQ  Z24, Z24; \
	VPADDQ    Z21, S0, S0; \
	VPADDQ    Z22, S1, S1; \
	VPADDQ    Z23, S2, S2; \
	VPADDQ    Z24, S3, S3

#define LOAD_COLUMNS \
	PREFETCHT0 (DX)(CX*1); \
	VMOVDQU64  (R10)(CX*1), Z16; \
	VMOVDQU64  (R11)(CX*1), Z17; \
	VMOVDQU64  (R12)(CX*1), Z18; \
	VMOVDQU64  (R13)(CX*1), Z19

// func countPairsAVX512(quads []quad, operands []*vector, chunks int, sums []uint64, ahead []*vector)
TEXT ·countPairsAVX512(SB), NOSPLIT, $0-104
	MOVQ quads_base+0(FP), SI
	MOVQ chunks+48(FP), R14
	SHLQ $6, R14
	MOVQ sums_base+56(FP), DI
	XORL R15, R15

quad:
	CMPQ R15, quads_len+8(FP)
	JEQ  done
	MOVQ operands_base+24(FP), DX
	OPERAND(0, AX)
	OPERAND(4, BX)
	OPERAND(8, R8)
	OPERAND(12, R9)
	OPERAND(16, R10)
	OPERAND(20, R11)
	OPERAND(24, R12)
	OPERAND(28, R13)
	XORL CX, CX
	MOVQ AX, DX // with no plane left to fetch, fetch one that is here
	CMPQ R15, ahead_len+88(FP)
	JGE  rows
	MOVQ ahead_base+80(FP), DX
	MOVQ (DX)(R15*8), DX

rows:
	// A sum with no key has one row, and operandLow is 0.
	CMPL 4(SI), $0
	JNE  fourRows
	CMPQ 8(SI), $0
	JNE  fourRows
	LOAD(0, Z0); LOAD(64, Z1); LOAD(128, Z2); LOAD(192, Z3)

oneRow:
	LOAD_COLUMNS
	COUNT_ROW(AX, Z0, Z1, Z2, Z3)
	ADDQ $64, CX
	CMPQ CX, R14
	JLT  oneRow
	STORE(0, Z0); STORE(64, Z1); STORE(128, Z2); STORE(192, Z3)
	JMP  nextQuad

fourRows:
	EACH_CHUNK(LOAD)

chunk:
	LOAD_COLUMNS
	COUNT_ROW(AX, Z0, Z1, Z2, Z3)
	COUNT_ROW(BX, Z4, Z5, Z6, Z7)
	COUNT_ROW(R8, Z8, Z9, Z10, Z11)
	COUNT_ROW(R9, Z12, Z13, Z14, Z15)
	ADDQ      $64, CX
	CMPQ      CX, R14
	JLT       chunk

	EACH_CHUNK(STORE)

nextQuad:
	INCQ R15
	ADDQ $quad__size, SI
	ADDQ $(const_quadWords*8), DI
	JMP  quad

done:
	VZEROUPPER
	RET

// Unpacking works within 128-bit quarters. These two orders undo that in
// advance, so that the rows come out in their own order: word 8q+j takes word
// 4j+q, and doubleword 4q+k takes doubleword 4k+q.
DATA wordOrder<>+0(SB)/8, $0x1c1814100c080400
DATA wordOrder<>+8(SB)/8, $0x1d1915110d090501
DATA wordOrder<>+16(SB)/8, $0x1e1a16120e0a0602
DATA wordOrder<>+24(SB)/8, $0x1f1b17130f0b0703
GLOBL wordOrder<>(SB), RODATA|NOPTR, $32

DATA doublewordOrder<>+0(SB)/8, $0x0d0905010c080400
DATA doublewordOrder<>+8(SB)/8, $0x0f0b07030e0a0602
GLOBL doublewordOrder<>(SB), RODATA|NOPTR, $16

#define PLANE(at, Z) \
	MOVQ   at(BX), AX; \
	VPANDQ (AX)(SI*1), Z28, Z; \
	VPERMW Z, Z29, Z

#define UNPACK(LOW, HIGH, A, B, L, H) \
	LOW  B, A, L; \
	HIGH B, A, H

// INTERLEAVE_PLANES takes Z0 to Z7 to Z8 to Z15, whose quadwords have a byte of each.
#define INTERLEAVE_PLANES \
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Z0, Z1, Z8, Z9); \
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Z2, Z3, Z10, Z11); \
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Z4, Z5, Z12, Z13); \
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Z6, Z7, Z14, Z15); \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Z8, Z10, Z0, Z1); \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Z9, Z11, Z2, Z3); \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Z12, Z14, Z4, Z5); \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Z13, Z15, Z6, Z7); \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Z0, Z4, Z8, Z9); \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Z1, Z5, Z10, Z11); \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Z2, Z6, Z12, Z13); \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Z3, Z7, Z14, Z15)

// TRANSPOSE turns each quadword from a byte of 8 planes into a byte of 8 rows.
#define TRANSPOSE(Z, at) \
	VGF2P8AFFINEQB $0, Z, Z31, Z; \
	VPERMD         Z, Z30, Z; \
	VMOVDQA64      Z, at(R10)

// JOIN_BYTES makes 64 lanes at DI from their four bytes at R8.
#define JOIN_BYTES \
	VMOVDQA64 (R8)(AX*1), Z0; \
	VMOVDQA64 512(R8)(AX*1), Z1; \
	VMOVDQA64 1024(R8)(AX*1), Z2; \
	VMOVDQA64 1536(R8)(AX*1), Z3; \
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Z0, Z1, Z4, Z5); \
	UNPACK(VPUNPCKLBW, VPUNPCKHBW, Z2, Z3, Z6, Z7); \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Z4, Z6, Z0, Z1); \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Z5, Z7, Z2, Z3); \
	STORE(0, Z0); STORE(64, Z1); STORE(128, Z2); STORE(192, Z3)

// func decodeAVX512(planes *[32]*vector, laneBytes, firstChunk int, lanes []uint32, mask *vector)
//
// For each chunk, every 8 planes become one byte of each row on the stack, and
// then the four bytes of each row are brought together.
TEXT ·decodeAVX512(SB), 0, $2112-56
	MOVQ firstChunk+16(FP), SI
	SHLQ $6, SI
	MOVQ lanes_base+24(FP), DI
	MOVQ lanes_len+32(FP), CX
	LEAQ 63(SP), R8
	ANDQ $-64, R8

	VPMOVZXBW    wordOrder<>(SB), Z29
	VPMOVZXBD    doublewordOrder<>(SB), Z30
	MOVQ         $0x8040201008040201, AX
	VPBROADCASTQ AX, Z31
	MOVQ         laneBytes+8(FP), DX
	SHLQ         $9, DX
	ADDQ         R8, DX // the end of the bytes that have planes
	LEAQ         2048(R8), R9
	VPXORQ       Z0, Z0, Z0
	MOVQ         DX, R10

zero:
	CMPQ      R10, R9
	JEQ       chunk
	VMOVDQA64 Z0, (R10)
	ADDQ      $64, R10
	JMP       zero

chunk:
	MOVQ      planes+0(FP), BX
	MOVQ      R8, R10
	MOVQ      mask+48(FP), AX
	VMOVDQU64 (AX)(SI*1), Z28

byte:
	CMPQ R10, DX
	JEQ  join

	// The affine instruction takes bit 0 from the last byte, hence the order.
	PLANE(56, Z0); PLANE(48, Z1); PLANE(40, Z2); PLANE(32, Z3)
	PLANE(24, Z4); PLANE(16, Z5); PLANE(8, Z6); PLANE(0, Z7)
	INTERLEAVE_PLANES
	TRANSPOSE(Z8, 0); TRANSPOSE(Z9, 64); TRANSPOSE(Z10, 128); TRANSPOSE(Z11, 192)
	TRANSPOSE(Z12, 256); TRANSPOSE(Z13, 320); TRANSPOSE(Z14, 384); TRANSPOSE(Z15, 448)
	ADDQ $64, BX
	ADDQ $512, R10
	JMP  byte

join:
	XORL AX, AX

rows:
	JOIN_BYTES
	ADDQ      $256, DI
	ADDQ      $64, AX
	CMPQ      AX, $512
	JLT       rows

	ADDQ $64, SI
	SUBQ $const_chunkRows, CX
	JGT  chunk
	VZEROUPPER
	RET

// func lookUpAVX512(members []uint64, lanes []uint32, rows []uint64)
TEXT ·lookUpAVX512(SB), NOSPLIT, $0-72
	MOVQ         members_base+0(FP), BX
	MOVQ         lanes_base+24(FP), SI
	MOVQ         lanes_len+32(FP), CX
	MOVQ         rows_base+48(FP), DI
	MOVL         $1, AX
	VPBROADCASTD AX, Z5

lanes:
	VMOVDQU32  (SI), Z0
	VPSRLD     $5, Z0, Z1
	VPXORD     Z2, Z2, Z2
	KXNORW     K0, K0, K1
	VPGATHERDD (BX)(Z1*4), K1, Z2
	VPRORVD    Z0, Z2, Z2
	VPTESTMD   Z2, Z5, K2
	KMOVW      K2, (DI)
	ADDQ       $64, SI
	ADDQ       $2, DI
	SUBQ       $16, CX
	JGT        lanes
	VZEROUPPER
	RET

DATA wordEnds<>+0(SB)/8, $0x00ff00bf007f003f
DATA wordEnds<>+8(SB)/8, $0x01ff01bf017f013f
GLOBL wordEnds<>(SB), RODATA|NOPTR, $16

// func weighRowsAVX512(planes []*vector, mask *vector, lastRows []uint32, weights []uint64, ahead []*vector)
TEXT ·weighRowsAVX512(SB), NOSPLIT, $0-104
	MOVQ       planes_base+0(FP), SI
	MOVQ       mask+24(FP), R8
	MOVQ       lastRows_base+32(FP), R9
	MOVQ       weights_base+56(FP), R10
	MOVQ       ahead_base+80(FP), R11
	VPMOVZXWQ  wordEnds<>(SB), Z5
	VPTERNLOGQ $0xff, Z6, Z6, Z6
	XORL       CX, CX

row:
	CMPQ CX, lastRows_len+40(FP)
	JEQ  done
	CMPQ CX, ahead_len+88(FP)
	JGE  weigh
	MOVQ (R11)(CX*8), DI
	EACH_CHUNK(FETCH)

weigh:
	// Each word of ones loses as many top bits as it has rows past the last.
	MOVL         (R9)(CX*4), DX
	MOVL         DX, AX
	ANDL         $(const_chunkRows-1), AX
	SUBL         AX, DX
	SHRL         $3, DX
	VPBROADCASTQ AX, Z1
	VPSUBUSW     Z1, Z5, Z1
	VPSRLVQ      Z1, Z6, Z1
	VPANDQ       (R8)(DX*1), Z1, Z1
	VPXORQ       Z0, Z0, Z0
	MOVQ         planes_len+8(FP), BX

plane:
	MOVQ     -8(SI)(BX*8), AX
	VPANDQ   (AX)(DX*1), Z1, Z2
	VPOPCNTQ Z2, Z2
	VPADDQ   Z0, Z0, Z0
	VPADDQ   Z2, Z0, Z0
	DECQ     BX
	JGT      plane

	VEXTRACTI64X4 $1, Z0, Y2
	VPADDQ        Y2, Y0, Y0
	VEXTRACTI128  $1, Y0, X2
	VPADDQ        X2, X0, X0
	VPSRLDQ       $8, X0, X2
	VPADDQ        X2, X0, X0
	VMOVQ         X0, (R10)(CX*8)
	INCQ          CX
	JMP           row

done:
	VZEROUPPER
	RET

// func prefetchSSE(vectors []*vector)
TEXT ·prefetchSSE(SB), NOSPLIT, $0-24
	MOVQ vectors_base+0(FP), SI
	MOVQ vectors_len+8(FP), CX

vector:
	DECQ CX
	JMI  done
	MOVQ (SI), DI
	ADDQ $8, SI
	EACH_CHUNK(FETCH)
	JMP  vector

done:
	RET

#define LOAD_PLANE(at, Z) \
	MOVQ      at(BX), AX; \
	VMOVDQU64 (AX)(SI*1), Z

// SWAP is swapBits. Each side keeps its own bits where a mask says, and takes the other's elsewhere.
#define SWAP(A, B, shift, MASK) \
	VPSRLQ     $shift, A, Z8; \
	VPSLLQ     $shift, B, Z9; \
	VPTERNLOGQ $0xe2, Z9, MASK, A; \
	VPTERNLOGQ $0xb8, Z8, MASK, B

// MEMBER is as in the AVX2 kernel.
#define MEMBER(Z) \
	VPSHUFB  Z, Z10, Z8; \
	VPXORQ   Z14, Z, Z9; \
	VPSHUFB  Z9, Z11, Z9; \
	VPORQ    Z9, Z8, Z8; \
	VPSRLW   $4, Z, Z; \
	VPANDQ   Z13, Z, Z; \
	VPSHUFB  Z, Z12, Z; \
	VPTESTMB Z, Z8, K1; \
	VPADDB   Z15, Z15, Z15; \
	VPSUBB   Z18, Z15, K1, Z15

#define BYTES(value, Z) \
	MOVL         $value, AX; \
	VPBROADCASTB AX, Z

// func lookUpPageAVX512(planes *[pageBits]*vector, members *page, rows *vector, ahead []*vector)
TEXT ·lookUpPageAVX512(SB), NOSPLIT, $0-48
	MOVQ            planes+0(FP), BX
	MOVQ            members+8(FP), AX
	MOVQ            rows+16(FP), DX
	MOVQ            ahead_base+24(FP), R8
	VBROADCASTI32X4 (AX), Z10
	VBROADCASTI32X4 16(AX), Z11
	MOVQ            $0x8040201008040201, AX
	VPBROADCASTQ    AX, Z12
	BYTES(0x0f, Z13); BYTES(0x80, Z14); BYTES(0x33, Z16); BYTES(0x55, Z17); BYTES(0xff, Z18)
	XORL            SI, SI

chunk:
	// Each plane ahead is fetched over two chunks.
	MOVQ SI, AX
	SHRQ $7, AX
	CMPQ AX, ahead_len+32(FP)
	JGE  look
	MOVQ (R8)(AX*8), DI
	MOVL SI, AX
	ANDL $127, AX
	LEAQ (DI)(AX*8), DI
	FETCH(0, Z0); FETCH(64, Z0); FETCH(128, Z0); FETCH(192, Z0)
	FETCH(256, Z0); FETCH(320, Z0); FETCH(384, Z0); FETCH(448, Z0)

look:
	LOAD_PLANE(0, Z0); LOAD_PLANE(8, Z1); LOAD_PLANE(16, Z2); LOAD_PLANE(24, Z3)
	LOAD_PLANE(32, Z4); LOAD_PLANE(40, Z5); LOAD_PLANE(48, Z6); LOAD_PLANE(56, Z7)
	SWAP(Z0, Z4, 4, Z13); SWAP(Z1, Z5, 4, Z13); SWAP(Z2, Z6, 4, Z13); SWAP(Z3, Z7, 4, Z13)
	SWAP(Z0, Z2, 2, Z16); SWAP(Z1, Z3, 2, Z16); SWAP(Z4, Z6, 2, Z16); SWAP(Z5, Z7, 2, Z16)
	SWAP(Z0, Z1, 1, Z17); SWAP(Z2, Z3, 1, Z17); SWAP(Z4, Z5, 1, Z17); SWAP(Z6, Z7, 1, Z17)
	VPXORQ    Z15, Z15, Z15
	MEMBER(Z7); MEMBER(Z6); MEMBER(Z5); MEMBER(Z4)
	MEMBER(Z3); MEMBER(Z2); MEMBER(Z1); MEMBER(Z0)
	VMOVDQU64 Z15, (DX)(SI*1)
	ADDQ      $64, SI
	CMPQ      SI, $const_tileBytes
	JLT       chunk
	VZEROUPPER
	RET

#define MASKED(at, Z) \
	LOAD_PLANE(at, Z); \
	MOVQ   (maskedPlanes_masks+at)(BX), AX; \
	VPANDQ (AX)(SI*1), Z, Z

#define PUT_ASIDE(Z, at) \
	VGF2P8AFFINEQB $0, Z, Z31, Z; \
	VMOVDQA64      Z, at(R10)

// func dealAVX512(planes *maskedPlanes, firstChunk int, lanes []uint32)
//
// It is decodeAVX512 without the shuffles that put the rows in order.
TEXT ·dealAVX512(SB), 0, $2112-40
	MOVQ         planes+0(FP), R11
	MOVQ         firstChunk+8(FP), SI
	SHLQ         $6, SI
	MOVQ         lanes_base+16(FP), DI
	MOVQ         lanes_len+24(FP), CX
	LEAQ         63(SP), R8
	ANDQ         $-64, R8
	MOVQ         $0x8040201008040201, AX
	VPBROADCASTQ AX, Z31
	MOVQ         maskedPlanes_laneBytes(R11), DX
	SHLQ         $9, DX
	ADDQ         R8, DX // the end of the bytes that have planes
	LEAQ         2048(R8), R9
	VPXORQ       Z0, Z0, Z0
	MOVQ         DX, R10

zero:
	CMPQ      R10, R9
	JEQ       chunk
	VMOVDQA64 Z0, (R10)
	ADDQ      $64, R10
	JMP       zero

chunk:
	MOVQ R11, BX
	MOVQ R8, R10

byte:
	MASKED(56, Z0); MASKED(48, Z1); MASKED(40, Z2); MASKED(32, Z3)
	MASKED(24, Z4); MASKED(16, Z5); MASKED(8, Z6); MASKED(0, Z7)
	INTERLEAVE_PLANES
	PUT_ASIDE(Z8, 0); PUT_ASIDE(Z9, 64); PUT_ASIDE(Z10, 128); PUT_ASIDE(Z11, 192)
	PUT_ASIDE(Z12, 256); PUT_ASIDE(Z13, 320); PUT_ASIDE(Z14, 384); PUT_ASIDE(Z15, 448)
	ADDQ $64, BX
	ADDQ $512, R10
	CMPQ R10, DX
	JNE  byte
	XORL AX, AX

rows:
	JOIN_BYTES
	ADDQ $256, DI
	ADDQ $64, AX
	CMPQ AX, $512
	JLT  rows

	ADDQ $64, SI
	SUBQ $const_chunkRows, CX
	JGT  chunk
	VZEROUPPER
	RET
