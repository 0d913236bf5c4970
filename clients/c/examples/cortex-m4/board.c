#include "board.h"

typedef volatile struct {
    uint32_t data;
    uint32_t state;
    uint32_t control;
    uint32_t interrupt;
    uint32_t baud_divisor;
} uart_registers;

typedef volatile struct {
    uint32_t control;
    uint32_t value;
    uint32_t reload;
    uint32_t interrupt;
} timer_registers;

#define CLOCK_TIMER ((timer_registers *)0x40000000)
#define WAKE_TIMER ((timer_registers *)0x40001000)
#define UART ((uart_registers *)0x40004000)
#define NVIC_SET_ENABLE (*(volatile uint32_t *)0xe000e100)
#define NVIC_CLEAR_PENDING (*(volatile uint32_t *)0xe000e280)
#define WAKE_INTERRUPTS (1u << 0 | 1u << 9) /* The UART's receiver and WAKE_TIMER. */

enum {
    TIMER_ENABLE = 1,
    TIMER_INTERRUPT_ENABLE = 8
};
enum {
    UART_TX = 1,
    UART_RX = 2,
    UART_RX_INTERRUPT_ENABLE = 8
};
enum {
    SLIP_END = 0xc0,
    SLIP_ESCAPE = 0xdb,
    SLIP_ESCAPED_END = 0xdc,
    SLIP_ESCAPED_ESCAPE = 0xdd
};

#define MAX_SLEEP_TICKS (60000u * BOARD_TICKS_PER_MS)
#define STACK_FILL 0xa5a5a5a5u

extern uint32_t __stack[]; /* The stack's top, from picolibc.ld. */
extern uint32_t __heap_end[];

/* Interrupts stay masked. A pending one only ends `wfi`, so there are no handlers. */
void initialize_board(void) {
    __asm__ volatile("cpsid i");
    CLOCK_TIMER->reload = UINT32_MAX;
    CLOCK_TIMER->value = UINT32_MAX;
    CLOCK_TIMER->control = TIMER_ENABLE;
    UART->baud_divisor = 16;
    UART->control = UART_TX | UART_RX | UART_RX_INTERRUPT_ENABLE;
    NVIC_SET_ENABLE = WAKE_INTERRUPTS;
}

uint64_t get_ticks(void) {
    static uint64_t ticks;
    ticks += (uint32_t)(~CLOCK_TIMER->value - (uint32_t)ticks);
    return ticks;
}

static void send_byte(uint8_t byte) {
    while (UART->state & UART_TX) {
    }
    UART->data = byte;
}

void send_frame(unsigned gateway_index, const uint8_t *data, size_t length) {
    send_byte(SLIP_END);
    send_byte((uint8_t)gateway_index);
    for (size_t index = 0; index < length; index++) {
        if (data[index] == SLIP_END || data[index] == SLIP_ESCAPE) {
            send_byte(SLIP_ESCAPE);
            send_byte(data[index] == SLIP_END ? SLIP_ESCAPED_END : SLIP_ESCAPED_ESCAPE);
        } else {
            send_byte(data[index]);
        }
    }
    send_byte(SLIP_END);
}

static void sleep_until_interrupt(uint64_t max_ticks) {
    WAKE_TIMER->control = 0;
    WAKE_TIMER->interrupt = 1;
    UART->interrupt = UART_RX;
    NVIC_CLEAR_PENDING = WAKE_INTERRUPTS;
    WAKE_TIMER->reload = MAX_SLEEP_TICKS;
    WAKE_TIMER->value = max_ticks < MAX_SLEEP_TICKS ? (uint32_t)max_ticks : MAX_SLEEP_TICKS;
    WAKE_TIMER->control = TIMER_ENABLE | TIMER_INTERRUPT_ENABLE;
    if (!(UART->state & UART_RX)) {
        __asm__ volatile("wfi");
    }
}

size_t receive_frame(uint8_t *frame, size_t capacity, uint64_t until_ticks) {
    static size_t length;
    static bool is_escaped;
    for (uint64_t now_ticks = get_ticks(); now_ticks < until_ticks; now_ticks = get_ticks()) {
        if (!(UART->state & UART_RX)) {
            sleep_until_interrupt(until_ticks - now_ticks);
            continue;
        }
        uint8_t byte = (uint8_t)UART->data;
        if (byte == SLIP_END && length > 0) {
            size_t frame_length = length;
            length = 0;
            return frame_length;
        }
        if (byte != SLIP_END && byte != SLIP_ESCAPE && length < capacity) {
            frame[length++] = !is_escaped ? byte : byte == SLIP_ESCAPED_END ? SLIP_END : SLIP_ESCAPE;
        }
        is_escaped = byte == SLIP_ESCAPE;
    }
    return 0;
}

void fill_unused_stack(void) {
    uint32_t *stack_pointer;
    __asm__ volatile("mov %0, sp" : "=r"(stack_pointer));
    for (volatile uint32_t *word = __heap_end; word < stack_pointer; word++) {
        *word = STACK_FILL;
    }
}

size_t measure_stack_bytes(void) {
    const uint32_t *word = __heap_end;
    while (*word == STACK_FILL) {
        word++;
    }
    return (size_t)((uintptr_t)__stack - (uintptr_t)word);
}
